# A truncated certificate chain or CA file replaced the good one

Found by independent model testers, on b050df6: one found the chain, and another the CA file.

**Symptom.** A file that ended inside its second block was reloaded, and every new connection failed.

**Cause.** Netty's PEM parser ignores an incomplete block.

**Fix.** `PemFiles` refuses such a file, so the previous content stays in use with a warning. Each file is now read once, so the bytes that were checked are those that are used.
A file that is cut exactly between two blocks is valid PEM, and cannot be told from a shorter chain.

**Test.** `PemFileTest`.

**Cost.** None.
