add_executable(fablock-dataset-layouts layouts.cpp)
target_link_libraries(fablock-dataset-layouts PRIVATE fablock_internal fmt::fmt)
