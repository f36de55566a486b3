# `repair` reset a policy that it could not read

An independent model tester found it. With a corrupt pointer and corrupt settings, a repair printed `restored`, and a load then dropped
999 of 1,000 ids of a formerly grow-only segment.

## Cause and fix

The repair fell back to the default policy. So did a collection or rebuild that wrote settings for a damaged pointer without any.
Both now use the strictest policy, which allows no removal and deletes no version, and the command says so. A warning alone would have
left the segment unprotected until someone read it, and a refusal would have left it unreadable.

A readable old copy of the pointer still supplies its policy if the settings are lost too.

## Test

`PointerRepairerTest.policyThatIsLostWithThePointerBecomesTheStrictest`.

## Cost

After such a repair, loads that remove ids are refused and versions accumulate until `roost policy` runs.
