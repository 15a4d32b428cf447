fablock_tests(leader_tests fablock_sim fablock_server)

fablock_example_test(compactor)
