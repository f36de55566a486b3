# `AWS_CA_BUNDLE` was read only once

An independent model tester rotated a store's private authority as documented. Running readers and writers lost the store until
they were restarted, because `StoreTls` read the file at the start. Likewise, a changed credentials file was read again only after
`ExpiredToken`.

The trust manager now compares the file with its last content whenever it verifies a certificate, and keeps the last valid
content. `InvalidAccessKeyId`, `InvalidToken` and `SignatureDoesNotMatch` also make the next refresh bypass the credentials' cache.

`RangeClientTest.bothClientsFollowTheCertificateFileUnlessItIsInvalid` and `StoreCredentialsTest` show it. The cost is one read of
the file for each full handshake.
