/* Checks many Ed25519 signatures in one call, by OpenSSL. `net/signatures.py` says why. */
#include "pump.h"

enum { EVP_PKEY_ED25519 = 1087 };

bool signatures_are_good(const Verifier *openssl, const char *key, const char *rows, size_t count) {
    void *public = openssl->EVP_PKEY_new_raw_public_key(EVP_PKEY_ED25519, NULL, key, KEY_BYTES);
    bool are_good = public;
    for (const char *row = rows; are_good && count--; row += SIGNED_BYTES) {
        void *it = openssl->EVP_MD_CTX_new();
        const char *signature = row + DIGEST_BYTES;
        are_good = it && openssl->EVP_DigestVerifyInit(it, NULL, NULL, NULL, public) == 1 &&
                   openssl->EVP_DigestVerify(it, signature, SIGNATURE_BYTES, row, DIGEST_BYTES) == 1;
        openssl->EVP_MD_CTX_free(it);
    }
    openssl->EVP_PKEY_free(public);
    openssl->ERR_clear_error();
    return are_good;
}
