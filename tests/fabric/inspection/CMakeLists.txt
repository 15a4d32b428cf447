# Line tables say where each instruction came from. They change no code.
get_target_property(library_sources fablock SOURCES)
set_property(SOURCE ${library_sources} TARGET_DIRECTORY fablock APPEND PROPERTY COMPILE_OPTIONS -g1)

add_library(planted_offenders OBJECT planted.cpp)
target_link_libraries(planted_offenders PRIVATE fablock_internal)
target_compile_options(planted_offenders PRIVATE -g1)

set(inspect /usr/bin/python3 ${CMAKE_CURRENT_SOURCE_DIR}/inspect_objects.py --objects $<TARGET_OBJECTS:fablock>)
add_test(NAME Inspection.NoAtomicKernelLockOrSocketCanReachTheRegion COMMAND_EXPAND_LISTS
         COMMAND ${inspect} --interface ${PROJECT_SOURCE_DIR}/src/fabric/fabric.hpp
                 ${PROJECT_SOURCE_DIR}/src/fabric/batch.hpp ${PROJECT_SOURCE_DIR}/src/fabric/batch_stream.hpp)
add_test(NAME Inspection.CatchesEachPlantedOffender COMMAND_EXPAND_LISTS
         COMMAND ${inspect} --interface ${CMAKE_CURRENT_SOURCE_DIR}/planted.hpp
                 --planted $<TARGET_OBJECTS:planted_offenders>
                 --expect "lock xadd" ": xchg" "calls mmap" "calls flock" "calls socket" "uses a back end"
                          "makes a system call" "may hand out memory")
set_tests_properties(Inspection.NoAtomicKernelLockOrSocketCanReachTheRegion Inspection.CatchesEachPlantedOffender
                     PROPERTIES LABELS release-only)
