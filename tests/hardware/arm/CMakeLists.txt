# A user's project, which test_arm.py builds with a cross compiler.
cmake_minimum_required(VERSION 3.25)
project(arm_peer LANGUAGES C CXX)

add_subdirectory(../../.. fablock)
add_executable(peer peer.cpp)
target_link_libraries(peer PRIVATE fablock::fablock)
