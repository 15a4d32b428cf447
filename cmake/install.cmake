# What `cmake --install` puts where, and the Debian package of the same files. All of it can be relocated.
include(GNUInstallDirs)
include(CMakePackageConfigHelpers)

set(config_dir ${CMAKE_INSTALL_LIBDIR}/cmake/fablock)
install(TARGETS fablock EXPORT fablock INCLUDES DESTINATION ${CMAKE_INSTALL_INCLUDEDIR})
install(DIRECTORY include/fablock TYPE INCLUDE)
install(EXPORT fablock NAMESPACE fablock:: FILE fablock-targets.cmake DESTINATION ${config_dir})
write_basic_package_version_file(fablock-config-version.cmake COMPATIBILITY SameMajorVersion)
install(FILES cmake/fablock-config.cmake ${PROJECT_BINARY_DIR}/fablock-config-version.cmake
        DESTINATION ${config_dir})

file(RELATIVE_PATH pkgconfig_to_include ${CMAKE_INSTALL_FULL_LIBDIR}/pkgconfig ${CMAKE_INSTALL_FULL_INCLUDEDIR})
configure_file(packaging/fablock.pc.in fablock.pc @ONLY)
install(FILES ${PROJECT_BINARY_DIR}/fablock.pc DESTINATION ${CMAKE_INSTALL_LIBDIR}/pkgconfig)

if(FABLOCK_PYTHON)
  # Debian's Python looks here under both /usr and /usr/local.
  set(FABLOCK_PYTHON_DIR lib/python${Python_VERSION_MAJOR}.${Python_VERSION_MINOR}/dist-packages
      CACHE STRING "Where to install the Python module")
  install(DIRECTORY ${PROJECT_BINARY_DIR}/python/fablock DESTINATION ${FABLOCK_PYTHON_DIR}
          PATTERN __pycache__ EXCLUDE)
endif()

if(FABLOCK_TOOLS)
  install(TARGETS fablock_cli fablock-bench)
  install(FILES docs/fablock.1 DESTINATION ${CMAKE_INSTALL_MANDIR}/man1)
  install(FILES packaging/fablock-server.service packaging/fablock-relay@.service DESTINATION lib/systemd/system)
  install(FILES packaging/fablock.sysusers DESTINATION lib/sysusers.d RENAME fablock.conf)
  install(FILES packaging/fablock-alerts.yml packaging/fablock-dashboard.json DESTINATION ${CMAKE_INSTALL_DATADIR}/fablock)
  install(FILES README.md CHANGELOG.md TYPE DOC)
  install(DIRECTORY docs examples TYPE DOC)
endif()

if(FABLOCK_TOOLS AND FABLOCK_PYTHON)
  include(cmake/debian.cmake)
endif()
