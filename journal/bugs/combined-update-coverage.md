# The fault test reached one case only by chance

A short fault run at 2eda1a9f broke no promise, but failed its coverage check: no version had combined an addition with a removal. Five other such runs had reached that case 1 to 5 times.
The only directed sequence for it removes and adds the same ids, and a removal reaches the writer's queue a round trip later than an addition. So the removal usually conflicts.

After all other sequences, the run now sends eight additions and eight removals of different ids to one writer, 30 ms apart. No limit, seed or earlier request changed.
