# The robot's session

## The wider fuzzer
