file(GLOB sources CONFIGURE_DEPENDS *.cpp core/*.cpp io/*.cpp fake/*.cpp)
add_library(fablock_server STATIC ${sources})
target_link_libraries(fablock_server PUBLIC fablock_internal)
