# `peak` on 48 machines: where the time goes

## The questions

One machine of 32 cores cannot run `peak`: its 48 readers alone have 192 cores. `peak-local` leaves these open:

1. What rate do 48 readers with a million segments carry, and what does the echo carry between the same machines?
2. Which costs grow with the fleet and the catalog, and so hide at 9 readers and 200,000 segments? A client's calls spread over 16
   connections of its zone instead of 3, and every reader follows 100-250 versions a second.
3. How long do a start, a rolling restart and a restart of all take when readers share no cores, and which machines are last?
