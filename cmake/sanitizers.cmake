# They find errors of memory and races. They are off because they slow the programs several times over. Turn
# them on, by the presets, to test a change. See journal/sanitizers.md.
set(FABLOCK_SANITIZE "" CACHE STRING "Sanitizers to build with, as -fsanitize takes them")

if(FABLOCK_SANITIZE)
  # -O1 and line tables alone keep the build short and the reports readable.
  add_compile_options(-fsanitize=${FABLOCK_SANITIZE} -fno-sanitize-recover=all -fno-omit-frame-pointer -O1 -g1)
  add_compile_options(-Wno-tsan)  # It would warn of every fence in Asio's headers.
  add_link_options(-fsanitize=${FABLOCK_SANITIZE})
  add_compile_definitions(_GLIBCXX_ASSERTIONS FABLOCK_SANITIZED)
endif()

# Programs that fork while they have threads link with this. It does nothing in other builds.
add_library(fablock_forking INTERFACE)
if(FABLOCK_SANITIZE MATCHES address AND CMAKE_CXX_COMPILER_ID STREQUAL GNU AND CMAKE_CXX_COMPILER_VERSION VERSION_LESS 13)
  target_sources(fablock_forking INTERFACE ${PROJECT_SOURCE_DIR}/tests/support/asan_fork.cpp)
  target_link_options(fablock_forking INTERFACE -static-libasan -static-libubsan)
endif()
