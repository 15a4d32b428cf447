find_package(Threads REQUIRED)
find_path(XXHASH_INCLUDE_DIR xxhash.h REQUIRED)
find_path(ASIO_INCLUDE_DIR asio.hpp REQUIRED)

# The library's layers, lowest first. Each uses only those before it.
set(layers platform wire fabric region membership lock reclaim catalogue offer migrate table column raw packed retention restore capacity steward submit dataset source follow c)
list(TRANSFORM layers APPEND /*.cpp OUTPUT_VARIABLE patterns)
file(GLOB_RECURSE sources CONFIGURE_DEPENDS ${patterns})

add_library(fablock STATIC ${sources})
add_library(fablock::fablock ALIAS fablock)
target_compile_features(fablock PUBLIC cxx_std_20)
target_link_libraries(fablock INTERFACE "$<$<LINK_LANGUAGE:C>:stdc++;m>")
target_include_directories(fablock PUBLIC $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/include>
                           PRIVATE ${CMAKE_CURRENT_SOURCE_DIR} ${XXHASH_INCLUDE_DIR} ${ASIO_INCLUDE_DIR})
target_link_libraries(fablock PRIVATE Threads::Threads boost_context ssl crypto)
# Without it, position-independent code inlines no function that another file could call.
target_compile_options(fablock PRIVATE -fno-semantic-interposition)
if(CMAKE_SYSTEM_PROCESSOR STREQUAL x86_64)
  set_source_files_properties(platform/hash_avx2.cpp PROPERTIES COMPILE_OPTIONS -mavx2)
  set_source_files_properties(platform/hash_avx512.cpp PROPERTIES COMPILE_OPTIONS -mavx512f)
endif()
set_source_files_properties(platform/version.cpp PROPERTIES COMPILE_DEFINITIONS
  "FABLOCK_MAJOR=${PROJECT_VERSION_MAJOR};FABLOCK_MINOR=${PROJECT_VERSION_MINOR};FABLOCK_PATCH=${PROJECT_VERSION_PATCH}")
if(FABLOCK_SANITIZE MATCHES thread)
  set_source_files_properties(platform/fiber.cpp PROPERTIES
                              COMPILE_OPTIONS "-fno-sanitize=thread;-DFABLOCK_THREAD_SANITIZER")
endif()

# The library with its internal headers, for this project's own tools and tests.
add_library(fablock_internal INTERFACE)
target_include_directories(fablock_internal INTERFACE ${CMAKE_CURRENT_SOURCE_DIR} ${PROJECT_SOURCE_DIR})
target_link_libraries(fablock_internal INTERFACE fablock Threads::Threads)

if(FABLOCK_TOOLS OR FABLOCK_COMMAND)
  add_subdirectory(server)
  add_subdirectory(inspect)
  add_subdirectory(daemon)
  add_subdirectory(cli)
endif()

# Left to itself, Asio picks its allocator by whether a standard header came first, so that one file can free with
# delete what another took from aligned_alloc.
target_compile_definitions(fablock PRIVATE ASIO_DISABLE_STD_ALIGNED_ALLOC)
target_compile_definitions(fablock_internal INTERFACE ASIO_DISABLE_STD_ALIGNED_ALLOC)
