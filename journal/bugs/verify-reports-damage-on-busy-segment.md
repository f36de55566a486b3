# `verify` reported damage on a busy segment

An independent model tester found it. With 8,500 versions, `verify` failed after 938 s with `is past its retention time`, and checked no bytes.

## Cause and fix

It read the history serially, and only then the object that had been current at its start. It now reads the object directly
after the pointer, and reads the pointer again if that version was collected meanwhile. It reads the history 128 keys at a time.

## Test

`StoreInspectorTest.versionThatIsCollectedDuringTheVerificationIsNoDamage`.

## Cost

Up to 256 concurrent history requests instead of 64.
