# CPack runs this on the staged files, to do what Debian's policy asks of a package and of no other installation.
set(usr ${CPACK_TEMPORARY_DIRECTORY}/usr)
set(doc ${usr}/share/doc/fablock)

file(WRITE ${doc}/copyright "The project has not chosen a licence.\n")
file(COPY_FILE ${CMAKE_CURRENT_LIST_DIR}/../CHANGELOG.md ${doc}/changelog)
file(GLOB_RECURSE modules ${usr}/*.so)
execute_process(COMMAND gzip -9n ${doc}/changelog ${usr}/share/man/man1/fablock.1 COMMAND_ERROR_IS_FATAL ANY)
if(modules)
  execute_process(COMMAND strip --strip-unneeded ${modules} COMMAND_ERROR_IS_FATAL ANY)
endif()
