/* The Python module, which _kernel.pyi describes. A call does all its work for one handover of the
 * GIL: threads that hand it over often spend their time waiting for it (journal/threads.md). */

#include "module.h"

#include <errno.h>
#include <sys/random.h>
#ifdef __x86_64__
#include <emmintrin.h>
#endif

Isa isa;

static bool prepare(Chunk *chunk, Py_ssize_t plane_count, const Py_buffer *words,
                    const Py_buffer *base, const Py_buffer *scratch) {
    chunk->plane_count = plane_count;
    chunk->size_bytes = words->len;
    chunk->base = base->buf;
    chunk->scratch = scratch->buf;
    if (is_codable(chunk) && (!base->buf || base->len == words->len)) return is_scratch(scratch);
    return refuse("a chunk is whole words, 1 MiB at most, and its base's size");
}

typedef size_t Encoder(const Chunk *, const void *new);
typedef bool Decoder(const Chunk *, Reader coded, void *out);

static PyObject *encode(Encoder *encoder, PyObject *args) {
    Chunk chunk = {0};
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
    Chunk chunk = {0};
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

/* ---- One tensor's records, as arrays. See patch.py. ---- */

typedef struct {
    Reader patch;
    const byte *starts; /* of each chunk's record */
    uint64_t first_label;
    size_t each, size_bytes, chunk_count;
    Scratch *scratch;
} Expansion;

/* Returns false if the chunk has no changes. A start outside the patch gives an empty reader. */
static bool find_record(const Expansion *it, size_t chunk, Reader *record) {
    uint64_t start;
    memcpy(&start, it->starts + chunk * sizeof start, sizeof start);
    *record = it->patch;
    if (!take(record, start)) record->at = record->end;
    return start != NO_CHANGES;
}

/* The headers are not verified yet, so this only sizes the arrays, and never beyond the tensor. */
static size_t count_claimed(const Expansion *it) {
    size_t count = 0, most = it->size_bytes / it->each;
    for (size_t chunk = 0; chunk < it->chunk_count; chunk++) {
        Reader from;
        RecordHeader header;
        const byte *at = find_record(it, chunk, &from) ? take(&from, sizeof header) : NULL;
        if (at) memcpy(&header, at, sizeof header), count += header.count;
    }
    return count < most ? count : most;
}

static bool expand(const Expansion *it, size_t left, int64_t *positions, byte *old, byte *new) {
    for (size_t chunk = 0; chunk < it->chunk_count; chunk++) {
        size_t start = chunk * MAX_CHUNK_BYTES, size = it->size_bytes - start, each = it->each;
        if (size > MAX_CHUNK_BYTES) size = MAX_CHUNK_BYTES;
        Reader from;
        Record record;
        if (!find_record(it, chunk, &from)) continue;
        if (!read_record(from, it->first_label + chunk, each, size, it->scratch, &record) ||
            record.count > left)
            return false;
        size_t count = record.count, first = start / each;
        for (size_t i = 0; i < count; i++) positions[i] = first + record.positions[i];
        memcpy(old, record.old, count * each), memcpy(new, record.new, count * each);
        positions += count, old += count * each, new += count * each, left -= count;
    }
    return left == 0;
}

static PyObject *expanded(const Expansion *it) {
    __atomic_thread_fence(__ATOMIC_ACQUIRE); /* The entries were read before their records. */
    size_t count = count_claimed(it), sizes[] = {sizeof(int64_t), it->each, it->each};
    PyObject *arrays = PyTuple_New(3);
    void *to[3];
    for (int i = 0; arrays && i < 3; i++) {
        PyObject *array = PyByteArray_FromStringAndSize(NULL, count * sizes[i]);
        if (array) to[i] = PyByteArray_AsString(array), PyTuple_SetItem(arrays, i, array);
        else Py_CLEAR(arrays);
    }
    if (!arrays) return NULL;
    bool is_ok;
    Py_BEGIN_ALLOW_THREADS
    is_ok = expand(it, count, to[0], to[1], to[2]);
    Py_END_ALLOW_THREADS
    if (is_ok) return arrays;
    Py_DECREF(arrays);
    return Py_NewRef(Py_None);
}

static PyObject *expand_records(PyObject *Py_UNUSED(module), PyObject *args) {
    Py_buffer patch, scratch;
    const byte *starts;
    Py_ssize_t starts_bytes, each, size;
    unsigned long long label;
    if (!PyArg_ParseTuple(args, "y*y#Knnw*", &patch, &starts, &starts_bytes, &label, &each, &size,
                          &scratch))
        return NULL;
    Reader all = {patch.buf, (byte *)patch.buf + patch.len};
    size_t chunk_count = ((size_t)size + MAX_CHUNK_BYTES - 1) / MAX_CHUNK_BYTES;
    PyObject *arrays = NULL;
    if (size < 0 || (size_t)starts_bytes != chunk_count * sizeof(int64_t))
        refuse("each chunk of the tensor has one start");
    else if (is_whole_elements(size, each) && is_scratch(&scratch))
        arrays = expanded(&(Expansion){all, starts, label, each, size, chunk_count, scratch.buf});
    PyBuffer_Release(&patch), PyBuffer_Release(&scratch);
    return arrays;
}

/* ---- The module ---- */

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

static PyObject *scratch_bytes(PyObject *Py_UNUSED(module), PyObject *Py_UNUSED(args)) {
    return PyLong_FromSize_t(sizeof(Scratch));
}

static PyObject *use_isa(PyObject *Py_UNUSED(module), PyObject *args) {
    unsigned char wanted;
    if (!PyArg_ParseTuple(args, "b", &wanted)) return NULL;
    isa = wanted < best_isa() ? wanted : best_isa();
    return PyLong_FromLong(isa);
}

/* Non-temporal stores don't first read the memory that they overwrite. glibc uses them only for
 * copies that are larger than a share of the last cache, which may be hundreds of megabytes. */
static void copy_non_temporally(byte *to, const byte *from, size_t size) {
    size_t done = 0;
#if HAS_X86
    done = -(uintptr_t)to % 64;
    memcpy(to, from, done = done < size ? done : size);
    for (; done + 64 <= size; done += 64) {
        __builtin_prefetch(from + done + 1024);
        for (size_t at = done; at < done + 64; at += 16)
            _mm_stream_si128((void *)(to + at), _mm_loadu_si128((const void *)(from + at)));
    }
    _mm_sfence();
#endif
    memcpy(to + done, from + done, size - done);
}

static PyObject *copy_past_caches(PyObject *Py_UNUSED(module), PyObject *args) {
    Py_buffer to, from;
    if (!PyArg_ParseTuple(args, "w*y*", &to, &from)) return NULL;
    bool fits = to.len == from.len;
    Py_BEGIN_ALLOW_THREADS
    if (fits && to.len) copy_non_temporally(to.buf, from.buf, (size_t)to.len);
    Py_END_ALLOW_THREADS
    PyBuffer_Release(&to), PyBuffer_Release(&from);
    return fits ? Py_NewRef(Py_None) : refuse("a copy must be as long as its source");
}

static PyMethodDef methods[] = {
    {"copy_past_caches", copy_past_caches, METH_VARARGS, NULL},
    {"encode_chunk", py_encode_chunk, METH_VARARGS, NULL},
    {"decode_chunk", py_decode_chunk, METH_VARARGS, NULL},
    {"run_table", py_run_table, METH_VARARGS, NULL},
    {"expand_records", expand_records, METH_VARARGS, NULL},
    {"stage_blocks", py_stage_blocks, METH_VARARGS, NULL},
    {"exchange_blocks", py_exchange_blocks, METH_VARARGS, NULL},
    {"add_spans", py_add_spans, METH_VARARGS, NULL},
    {"run_blocks", py_run_blocks, METH_VARARGS, NULL},
    {"encode_classes", py_encode_classes, METH_VARARGS, NULL},
    {"encode_planes", py_encode_planes, METH_VARARGS, NULL},
    {"decode_planes", py_decode_planes, METH_VARARGS, NULL},
    {"scratch_bytes", scratch_bytes, METH_NOARGS, NULL},
    {"use_isa", use_isa, METH_VARARGS, NULL},
    {NULL, NULL, 0, NULL},
};

static PyModuleDef module = {PyModuleDef_HEAD_INIT, .m_name = "_kernel", .m_methods = methods};

/* Only once, however often the module is imported: the checks made so far must stay right. */
static bool draw_check_key(void) {
    static size_t drawn;
    while (drawn < sizeof check_key) {
        ssize_t more = getrandom((byte *)&check_key + drawn, sizeof check_key - drawn, 0);
        if (more < 0 && errno != EINTR) return false;
        if (more > 0) drawn += more;
    }
    return true;
}

PyMODINIT_FUNC PyInit__kernel(void) {
#if HAS_X86
    if (!__builtin_cpu_supports("sse4.1")) {
        PyErr_SetString(PyExc_ImportError, "weightrelay needs a processor with SSE4.1");
        return NULL;
    }
#endif
    if (!draw_check_key()) return PyErr_SetFromErrno(PyExc_OSError);
    isa = best_isa();
    return PyModuleDef_Init(&module);
}
