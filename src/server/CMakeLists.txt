file(GLOB sources CONFIGURE_DEPENDS *.cpp core/*.cpp io/*.cpp machine/*.cpp mirror/*.cpp relay/*.cpp)
add_library(fablock_server STATIC ${sources})
target_link_libraries(fablock_server PUBLIC fablock_internal)

# Statically, since plain Debian 12 has only a version that can lose data.
find_library(RAFT_LIBRARY libraft.a REQUIRED)
find_library(LZ4_LIBRARY lz4 REQUIRED)
target_link_libraries(fablock_server PRIVATE ${RAFT_LIBRARY} ${LZ4_LIBRARY})
