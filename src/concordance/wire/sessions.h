/* The OpenSSL that Python's `ssl` uses, through its public interface. It needs no headers.
 *
 * `ssl` makes each session, shakes hands and checks the certificate. OpenSSL tells whoever has
 * registered of each new session, which is how native code learns its address.
 */
#pragma once

#include <dlfcn.h>
#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>

typedef struct Session Session;
typedef struct Buffer Buffer; /* a session reads sealed bytes from one, and writes them to another */
typedef void Made(void *object, void *, void *, int, long, void *);

enum { OF_SESSIONS = 0, WANTS_MORE = 2, RECORD_BYTES = 16 << 10, SEAL_BYTES = 22 };

static struct {
    int (*SSL_read)(Session *, void *, int);
    int (*SSL_write)(Session *, const void *, int);
    int (*SSL_get_error)(const Session *, int);
    Buffer *(*SSL_get_rbio)(const Session *);
    Buffer *(*SSL_get_wbio)(const Session *);
    int (*BIO_read)(Buffer *, void *, int);
    int (*BIO_write)(Buffer *, const void *, int);
    size_t (*BIO_ctrl_pending)(Buffer *);
    void (*ERR_clear_error)(void);
    int (*CRYPTO_get_ex_new_index)(int, long, void *, Made *, void *, void *);
} tls;

/* `path` is that of the `_ssl` module, or NULL if it is built in. */
static bool find_openssl(const char *path) {
    static bool is_found;
    void *library = is_found ? NULL : dlopen(path, RTLD_NOW | RTLD_NOLOAD);
#define FOUND(name) (*(void **)&tls.name = dlsym(library, #name))
    is_found |= library && FOUND(SSL_read) && FOUND(SSL_write) && FOUND(SSL_get_error) &&
                FOUND(SSL_get_rbio) && FOUND(SSL_get_wbio) && FOUND(BIO_read) && FOUND(BIO_write) &&
                FOUND(BIO_ctrl_pending) && FOUND(ERR_clear_error) && FOUND(CRYPTO_get_ex_new_index);
#undef FOUND
    return is_found;
}

static _Thread_local Session *newest_session;

static void note_session(void *session, void *a, void *b, int c, long d, void *e) {
    newest_session = session;
}

static bool watch_sessions(const char *path) {
    static bool is_watching;
    if (!is_watching && find_openssl(path))
        is_watching = tls.CRYPTO_get_ex_new_index(OF_SESSIONS, 0, NULL, note_session, NULL, NULL) >= 0;
    return is_watching;
}

/* The sealed bytes are then in the session's outgoing buffer. */
static bool seal(Session *session, const uint8_t *bytes, size_t size) {
    for (int done; size; bytes += done, size -= done)
        if ((done = tls.SSL_write(session, bytes, size < RECORD_BYTES ? size : RECORD_BYTES)) <= 0)
            return false;
    return true;
}
