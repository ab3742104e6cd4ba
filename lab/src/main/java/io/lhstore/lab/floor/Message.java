package io.lhstore.lab.floor;

/** A frame has one of these, two numbers, and some bytes. */
enum Message {
    HELLO,
    STAMP,
    PREVIEW,
    STAMPED,
    CONFIRM,
    CONFIRMED,
    GET,
    GOT,
    PREWRITE,
    DECIDE,
    DONE,
    /** It waits for the next frame that goes the same way. */
    SECONDARY,
    APPEND,
    APPENDED
}
