/* The Python module, which _kernel.pyi describes. A call gives up the GIL exactly once: threads
 * that hand it over often spend their time waiting for it (journal/planes.md and threads.md). */

#define PY_SSIZE_T_CLEAN
#include <Python.h>
#include <stdlib.h>

#include "chunk.h"

Isa isa;

static bool prepare(Chunk *chunk, Py_ssize_t plane_count, const Py_buffer *words,
                    const Py_buffer *base, const Py_buffer *scratch) {
    chunk->plane_count = plane_count;
    chunk->size_bytes = words->len;
    chunk->base = base->buf;
    chunk->scratch = scratch->buf;
    if (is_codable(chunk) && (!base->buf || base->len == words->len) &&
        (size_t)scratch->len >= sizeof(Scratch) && (uintptr_t)scratch->buf % _Alignof(Scratch) == 0)
        return true;
    PyErr_SetString(PyExc_ValueError, "a chunk is whole words, 1 MiB at most, and its base's size");
    return false;
}

typedef size_t Encoder(const Chunk *, const void *new);
typedef bool Decoder(const Chunk *, Reader coded, void *out);

static PyObject *encode(Encoder *encoder, PyObject *args) {
    Chunk chunk;
    Py_ssize_t plane_count, size;
    Py_buffer new, base, scratch;
    PyObject *result = NULL;
    if (!PyArg_ParseTuple(args, "y#y*z*w*", &chunk.widths, &plane_count, &new, &base, &scratch))
        return NULL;
    if (prepare(&chunk, plane_count, &new, &base, &scratch)) {
        Py_BEGIN_ALLOW_THREADS
        size = encoder(&chunk, new.buf);
        Py_END_ALLOW_THREADS
        result = PyBytes_FromStringAndSize((char *)chunk.scratch->coded, size);
    }
    PyBuffer_Release(&new), PyBuffer_Release(&base), PyBuffer_Release(&scratch);
    return result;
}

static PyObject *decode(Decoder *decoder, PyObject *args) {
    Chunk chunk;
    Py_ssize_t plane_count;
    Py_buffer coded, base, out, scratch;
    PyObject *result = NULL;
    if (!PyArg_ParseTuple(args, "y#y*z*w*w*", &chunk.widths, &plane_count, &coded, &base, &out,
                          &scratch))
        return NULL;
    if (prepare(&chunk, plane_count, &out, &base, &scratch)) {
        Reader reader = {coded.buf, (byte *)coded.buf + coded.len};
        bool decoded;
        Py_BEGIN_ALLOW_THREADS
        decoded = decoder(&chunk, reader, out.buf);
        Py_END_ALLOW_THREADS
        result = PyBool_FromLong(decoded);
    }
    PyBuffer_Release(&coded), PyBuffer_Release(&base);
    PyBuffer_Release(&out), PyBuffer_Release(&scratch);
    return result;
}

/* ---- Batches: many chunks, in order, for one handover ---- */

typedef struct {
    Chunk chunk;
    Py_buffer in, base, out; /* Zeroed ones are safe to release. */
    int is_hashed;
    bool succeeded;
    unsigned long long base_checksum;
    Captured found;
    char *coded;
    Py_ssize_t coded_bytes;
} Job;

typedef struct {
    bool (*open)(Job *, PyObject *args, const Py_buffer *scratch);
    void (*run)(Job *); /* without the GIL */
    PyObject *(*result)(const Job *);
} Verb;

static PyObject *run_jobs(Verb verb, Job *jobs, Py_ssize_t count) {
    Py_BEGIN_ALLOW_THREADS
    for (Py_ssize_t i = 0; i < count; i++) verb.run(&jobs[i]);
    Py_END_ALLOW_THREADS
    PyObject *results = PyList_New(count);
    for (Py_ssize_t i = 0; results && i < count; i++) {
        PyObject *result = verb.result(&jobs[i]);
        if (result) PyList_SetItem(results, i, result);
        else Py_CLEAR(results);
    }
    return results;
}

static PyObject *run_batch(Verb verb, PyObject *args) {
    PyObject *batch, *results = NULL;
    Py_buffer scratch = {0};
    if (!PyArg_ParseTuple(args, "O!|w*", &PyTuple_Type, &batch, &scratch)) return NULL;
    Py_ssize_t count = PyTuple_Size(batch), i = 0;
    Job *jobs = PyMem_Calloc(count, sizeof(Job));
    if (jobs) {
        while (i < count && verb.open(&jobs[i], PyTuple_GetItem(batch, i), &scratch)) i++;
        if (i == count) results = run_jobs(verb, jobs, count);
        for (Job *job = jobs; job < jobs + count; job++) {
            PyBuffer_Release(&job->in), PyBuffer_Release(&job->base);
            PyBuffer_Release(&job->out), free(job->coded);
        }
    }
    PyMem_Free(jobs), PyBuffer_Release(&scratch);
    return jobs ? results : PyErr_NoMemory();
}

static bool open_decode(Job *job, PyObject *args, const Py_buffer *scratch) {
    Py_ssize_t plane_count;
    return PyArg_ParseTuple(args, "y#y*z*w*p", &job->chunk.widths, &plane_count, &job->in,
                            &job->base, &job->out, &job->is_hashed) &&
           prepare(&job->chunk, plane_count, &job->out, &job->base, scratch);
}

static void run_decode(Job *job) {
    Reader reader = {job->in.buf, (byte *)job->in.buf + job->in.len};
    job->succeeded = job->is_hashed
                         ? decode_and_hash(&job->chunk, reader, job->out.buf, job->found.hash)
                         : decode_chunk(&job->chunk, reader, job->out.buf);
}

static PyObject *decode_result(const Job *job) {
    if (!job->succeeded) Py_RETURN_NONE;
    return PyBytes_FromStringAndSize((const char *)job->found.hash, job->is_hashed * HASH_BYTES);
}

static bool open_hash(Job *job, PyObject *bytes, const Py_buffer *Py_UNUSED(scratch)) {
    if (PyObject_GetBuffer(bytes, &job->in, PyBUF_SIMPLE) < 0) return false;
    if (job->in.len <= MAX_HASHED_BYTES) return true;
    return PyErr_SetString(PyExc_ValueError, "a chunk is 1 MiB at most"), false;
}

static void run_hash(Job *job) { digests()->hash(job->in.buf, job->in.len, NULL, job->found.hash); }

static PyObject *hash_result(const Job *job) {
    return PyBytes_FromStringAndSize((const char *)job->found.hash, HASH_BYTES);
}

static bool open_capture(Job *job, PyObject *args, const Py_buffer *scratch) {
    Py_ssize_t plane_count;
    if (!PyArg_ParseTuple(args, "y#y*w*z*K", &job->chunk.widths, &plane_count, &job->in, &job->out,
                          &job->base, &job->base_checksum))
        return false;
    if (job->in.len != job->out.len)
        return PyErr_SetString(PyExc_ValueError, "a copy is the size of its source"), false;
    return prepare(&job->chunk, plane_count, &job->out, &job->base, scratch);
}

static void run_capture(Job *job) {
    Chunk *chunk = &job->chunk;
    job->coded_bytes =
        capture_chunk(chunk, job->base_checksum, job->in.buf, job->out.buf, &job->found);
    if ((job->coded = malloc(job->coded_bytes + 1)))
        memcpy(job->coded, chunk->scratch->coded, job->coded_bytes);
}

static PyObject *capture_result(const Job *job) {
    if (!job->coded) return PyErr_NoMemory();
    return Py_BuildValue("y#NK", job->coded, job->coded_bytes, hash_result(job),
                         (unsigned long long)job->found.checksum);
}

static PyObject *checksum(PyObject *Py_UNUSED(module), PyObject *args) {
    Py_buffer bytes;
    Checksum sum = {0};
    if (!PyArg_ParseTuple(args, "y*", &bytes)) return NULL;
    Py_BEGIN_ALLOW_THREADS
    digests()->add_to_checksum(&sum, bytes.buf, bytes.len, NULL);
    Py_END_ALLOW_THREADS
    PyBuffer_Release(&bytes);
    return PyLong_FromUnsignedLongLong(total_of(&sum));
}

static size_t encode_planes_alone(const Chunk *chunk, const void *new) {
    return encode_planes(chunk, new, chunk->scratch->coded);
}

#define BIND(name, verb, coder)                                                                    \
    static PyObject *py_##name(PyObject *Py_UNUSED(module), PyObject *args) {                      \
        return verb(coder, args);                                                                  \
    }

BIND(encode_chunk, encode, encode_chunk)
BIND(decode_chunk, decode, decode_chunk)
BIND(encode_classes, encode, encode_classes)
BIND(encode_planes, encode, encode_planes_alone)
BIND(decode_planes, decode, decode_planes)
BIND(decode_chunks, run_batch, ((Verb){open_decode, run_decode, decode_result}))
BIND(hash_chunks, run_batch, ((Verb){open_hash, run_hash, hash_result}))
BIND(capture_chunks, run_batch, ((Verb){open_capture, run_capture, capture_result}))

static PyObject *scratch_bytes(PyObject *Py_UNUSED(module), PyObject *Py_UNUSED(args)) {
    return PyLong_FromSize_t(sizeof(Scratch));
}

static PyObject *use_isa(PyObject *Py_UNUSED(module), PyObject *args) {
    unsigned char wanted;
    if (!PyArg_ParseTuple(args, "b", &wanted)) return NULL;
    isa = wanted < best_isa() ? wanted : best_isa();
    return PyLong_FromLong(isa);
}

static PyMethodDef methods[] = {
    {"encode_chunk", py_encode_chunk, METH_VARARGS, NULL},
    {"decode_chunk", py_decode_chunk, METH_VARARGS, NULL},
    {"decode_chunks", py_decode_chunks, METH_VARARGS, NULL},
    {"hash_chunks", py_hash_chunks, METH_VARARGS, NULL},
    {"capture_chunks", py_capture_chunks, METH_VARARGS, NULL},
    {"checksum", checksum, METH_VARARGS, NULL},
    {"encode_classes", py_encode_classes, METH_VARARGS, NULL},
    {"encode_planes", py_encode_planes, METH_VARARGS, NULL},
    {"decode_planes", py_decode_planes, METH_VARARGS, NULL},
    {"scratch_bytes", scratch_bytes, METH_NOARGS, NULL},
    {"use_isa", use_isa, METH_VARARGS, NULL},
    {NULL, NULL, 0, NULL},
};

static PyModuleDef module = {PyModuleDef_HEAD_INIT, .m_name = "_kernel", .m_methods = methods};

PyMODINIT_FUNC PyInit__kernel(void) {
#if HAS_X86
    if (!__builtin_cpu_supports("sse4.1")) {
        PyErr_SetString(PyExc_ImportError, "weightrelay needs a processor with SSE4.1");
        return NULL;
    }
#endif
    isa = best_isa();
    return PyModuleDef_Init(&module);
}
