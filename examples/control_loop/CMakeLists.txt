# A project of its own: it uses only the installed package.
cmake_minimum_required(VERSION 3.16)
project(control_loop LANGUAGES CXX)

find_package(fleetbrain REQUIRED)
add_executable(control_loop control_loop.cpp)
target_link_libraries(control_loop PRIVATE fleetbrain::robot)
