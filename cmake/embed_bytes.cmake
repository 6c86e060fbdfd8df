# Usage: cmake -Dinput=FILE -P embed_bytes.cmake
# Writes the bytes of FILE to FILE.inc, as the elements of a C++ array of char.

file(READ ${input} digits HEX)
string(REGEX REPLACE "(..)" "'\\\\x\\1'," elements ${digits})
file(WRITE ${input}.inc "${elements}\n")
