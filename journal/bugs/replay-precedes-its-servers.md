# The replay preceded the servers that it needs

An independent model reader found it in the manual. The replay was step 3, and the readers started in step 4, although `--from-query` needs a reader and HTTP callers need a writer.

The servers now start before the replay, and the clients and jobs after it, so that no send reads a list that still lacks ids. Only the manual changed.
