# A roomy disk filled, and its server did not look

To spare an idle stripe system calls, a disk with over 8 GiB free was asked for its room only every 500 ms. If another program filled it at once, the server went on offering room for that long, and writes that it should have refused failed later.
Three `FullServer` tests caught it before any release. The free space is read every 5 ms again, and only the question to the file's other stripes is rare.
