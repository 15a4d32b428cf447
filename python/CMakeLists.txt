find_package(pybind11 REQUIRED)

set(package ${PROJECT_BINARY_DIR}/python/fablock)

file(GLOB python_sources CONFIGURE_DEPENDS RELATIVE ${CMAKE_CURRENT_SOURCE_DIR}/fablock fablock/*.py* fablock/py.typed)
foreach(file IN LISTS python_sources)
  configure_file(fablock/${file} ${package}/${file} COPYONLY)
endforeach()

file(GLOB sources CONFIGURE_DEPENDS native/*.cpp)
pybind11_add_module(fablock_python NO_EXTRAS ${sources})
set_target_properties(fablock_python PROPERTIES OUTPUT_NAME _native LIBRARY_OUTPUT_DIRECTORY ${package})
target_compile_definitions(fablock_python PRIVATE FABLOCK_VERSION="${PROJECT_VERSION}")
target_link_libraries(fablock_python PRIVATE fablock_internal)
# The module keeps its copy of the library to itself, which also makes the calls into it direct.
target_link_options(fablock_python PRIVATE LINKER:--exclude-libs,ALL)

if(SKBUILD)
  add_custom_target(fablock_wheel DEPENDS fablock_python $<$<BOOL:${FABLOCK_COMMAND}>:fablock_cli>)
  install(TARGETS fablock_python DESTINATION fablock COMPONENT wheel)
endif()
