file(GLOB sources CONFIGURE_DEPENDS *.cpp)
add_library(fablock_daemon STATIC ${sources})
target_link_libraries(fablock_daemon PUBLIC fablock_internal)
