# Also builds as a project of its own, against the installed package.
cmake_minimum_required(VERSION 3.16)
project(control_loop LANGUAGES CXX)

if(NOT TARGET fleetbrain::robot)
  find_package(fleetbrain REQUIRED)
endif()
add_executable(control_loop control_loop.cpp)
target_link_libraries(control_loop PRIVATE fleetbrain::robot)
