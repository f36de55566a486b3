# A small split was refused beside two long ones

An independent model tester found it while reviewing another fix. [overloaded-seed-not-left.md](overloaded-seed-not-left.md) has the cause and the fix.
