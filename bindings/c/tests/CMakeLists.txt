# Builds the tests against an installed farline, once with each library.

cmake_minimum_required(VERSION 3.16)
project(farline_tests C)
find_package(farline 0.1 REQUIRED)
find_package(Threads REQUIRED)
link_libraries(Threads::Threads)

add_compile_options(-std=c11 -D_DEFAULT_SOURCE -Wall -Wextra -Wpedantic -Werror)
add_library(tests OBJECT main.c abilities.c bad_input.c columns.c counters.c faults.c fence.c fields.c group.c keyed.c loops.c)
target_include_directories(tests PRIVATE $<TARGET_PROPERTY:farline::farline,INTERFACE_INCLUDE_DIRECTORIES>)

add_executable(with_shared $<TARGET_OBJECTS:tests>)
target_link_libraries(with_shared farline::farline)
add_executable(with_static $<TARGET_OBJECTS:tests>)
target_link_libraries(with_static farline::static)
