# Writers stopped forwarding after a certificate's renewal

An independent model tester found it. A route kept the fingerprint of the connection that had created it, so a busy leader advertised its old certificate for as long as the contention lasted.

Each renewal of the hint now takes the certificate from the TLS context. Taking it from the latest request was rejected, since that connection may predate the renewal.

Tests: `UpdateRouterTest.theHintNamesARenewedCertificate`.
